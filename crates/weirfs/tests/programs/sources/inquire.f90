! inquire FILE: reads as much of FILE as INQUIRE says that it has, and prints a digest of that.
program inquire_size
  use iso_fortran_env
  implicit none
  character(4096) :: path
  integer(int32), allocatable :: values(:)
  integer(int64) :: bytes
  integer :: unit

  call get_command_argument(1, path)
  open (newunit=unit, file=path, access='stream', action='read', status='old')
  inquire (unit, size=bytes)
  print '(i0)', bytes
  allocate (values(bytes/4))
  read (unit) values
  print '(i0)', sum(int(values, int64))
end program
