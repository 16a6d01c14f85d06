# gfortran used the stand-in size

Reproducers: `fortran-appends-at-stand-in-size`, `fortran-tells-stand-in-size`.

**How it showed.** `position='append'` wrote at 4.6 EB, and `FTELL` printed 2^62.

**Cause.** Its `OPEN` keeps what `fstat` said, and only `INQUIRE` and `FSEEK` were looked for.

**Fix.** gfortran gets no stand-in.

**Test.** `gfortran_appends_at_the_real_end`, `gfortran_tells_the_final_size`.

**Cost.** It follows a stream only under a `bytes` rule.
