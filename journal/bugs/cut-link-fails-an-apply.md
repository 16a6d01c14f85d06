# A cut link failed `weir apply`

**Found by** independent testing of the fixes: `cut-link-fails-an-apply`.

**How it showed.** On a host whose link to one member was cut, `weir apply` gave 1, though the rules were in force.

**Cause.** It [asks each member](growing-file-keeps-its-old-rule.md) whether its growing files follow them, and did so only directly.

**Fix.** It asks a silent member through three that have answered, which costs a few seconds.

**Test.** `saving as_root::a_cut_link_fails_no_apply`.
