# A listed reader could not open a database in WAL mode

**How it showed.** A tester of programs read a SQLite database under the rule `db/*`, and got "unable to open database file".

**Cause.** SQLite opens its `-wal` with `O_RDWR | O_CREAT`, as gfortran opens an input. So the reader waited for that name, and got `ENOENT` once the database had committed.

**Fix.** Such an `open` of a database's journal creates it.

**Test.** `mount missing::a_listed_reader_makes_the_log_of_a_database_for_itself`.
