# Under `any_version`, the awaited file freed itself

**Found by** independent testing of the core: `awaited-file-frees-itself`.

**How it showed.** `weir check` has no word against this rule, which keeps a scan's files until its image:

```toml
[[files]]
path = "scan/*/*"
readers = ["image"]
keep = { until = "scan/{1}/image.fits", any_version = true }
```

`weir run --step image -- sh -c 'cat scan/7/1.vis >scan/7/image.fits'` gives 0. The input and the image then both give `ENODATA`. With a rule of its own, the image stays.

**Cause.** The image matches the rule too, and so is kept until itself. `Awaited::frees` does not ask whether the two are one file, and its commit comes after its name. `weir check` refuses a file that is kept until itself, but tries only one example path for each rule.

**Fix.** `any_version` frees no file that lies at the awaited path itself.

**Test.** `keeping any_version::an_output_that_matches_the_rule_of_its_inputs_does_not_free_itself`, which failed without the fix.

**Cost.** Such a file stays until it is removed, and `weir status` counts it among those that are kept although their output is committed, as it does without `any_version`. A server of 0.10.0 that leads its shard during an upgrade still frees it.
