# S8: a hosts file with CR line ends lost the machines after a comment

**Found by** a model-run check of generated variants (line ends, byte order marks, whitespace, missing values) of each file that operators write.

**Symptom.** `maintenance check --hosts-file` evaluated one of the file's two machines, without a warning.

**Cause.** CR separated words but did not end a comment.

**Fix.** CR ends a line.

**Test.** `ParseHostListTest.IgnoresCommentsBlankLinesAndLineEndings`, whose new case failed before.

**Cost.** None.

No variant of the five kinds of config file, `cluster.secret`, an imported S3 secret, a certificate or its key was misread: each gave the same result or an error.
Ansible warns about an inventory that is no valid YAML, and finds no host in it.
