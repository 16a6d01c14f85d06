! fortran WAY FILE: reads FILE and prints a digest of it, or writes it.
program fortran
  use iso_fortran_env
  implicit none
  character(4096) :: way, path
  integer(int64) :: total = 0, count = 0
  integer :: unit, status, value, i, row

  call get_command_argument(1, way)
  call get_command_argument(2, path)
  select case (way)
  case ('read-stream', 'read-text')
    ! With no ACTION, gfortran opens for writing too, and would create the file.
    if (way == 'read-text') open (newunit=unit, file=path)
    if (way == 'read-stream') open (newunit=unit, file=path, access='stream')
    do
      if (way == 'read-text') read (unit, *, iostat=status) value
      if (way == 'read-stream') read (unit, iostat=status) value
      if (status == iostat_end) exit
      if (status /= 0) error stop 'cannot read'
      total = total + value
      count = count + 1
    end do
    print *, count, total
  case ('write-stream', 'write-sequential', 'error-stop')
    if (way == 'write-sequential') open (newunit=unit, file=path, form='unformatted')
    if (way /= 'write-sequential') open (newunit=unit, file=path, access='stream')
    do row = 1, 4
      write (unit) [(i*row, i=1, 100000)]
      if (way == 'error-stop' .and. row == 2) error stop 'half-way'
    end do
  case default
    error stop 'no such way'
  end select
  close (unit)
end program
