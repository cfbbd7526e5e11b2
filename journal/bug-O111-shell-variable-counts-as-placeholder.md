# O111: `${node}` makes a machine's command run once per node

**Found by** a model-run tester of the operator's tools, on 0.4.0: the command ran twice, concurrently, on a machine with two nodes.

**Cause.** The expansion skips `${node}`, but a second search for the placeholder did not.

**Fix.** A command is per node if the expansion of `{node}` changes it.

**Test.** `test_shell_variable_is_no_placeholder`.
