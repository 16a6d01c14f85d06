# `import zarr` waited for the writer's task

**How it showed.** A tester of real programs imported `zarr` in a folder of inputs. The import lasted until their writer had ended.

**Cause.** `entrypoints` finds packages with `glob`, and only Python's innermost function was asked whether it [looks for modules](listing-misses-inputs-still-to-come.md).

**Fix.** That package's search is known further up the frames too.

**Test.** `readers listings::python_imports_in_a_folder_of_inputs_at_once_and_waits_to_list_it`.
