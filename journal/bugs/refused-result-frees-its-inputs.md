# A reader whose result was refused gave 0, and freed its inputs

A script without `set -e` wrote its image into its fired input directory, and got `EPERM`.

**Found by** an audit of the known issues. Reproducers: `refused-result-gives-0-and-frees-its-inputs`.

**Cause.** Any refused name there was excused, for the sake of Open MPI's lock files.

**Fix.** Only a name that ends in `.lock` or `.locktest.NUMBER` is excused. Any other fails the task.

**Test.** `keeping successes::a_reader_whose_result_is_refused_fails_and_keeps_its_inputs`, and `readers side_files`.

**Cost.** A reader that can do without another side file, such as an index, needs `handles_errors`, or a `matching` that leaves the name out.
