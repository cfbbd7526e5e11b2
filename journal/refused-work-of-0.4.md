# The work after 092b771b that CI refused

Two submissions after 092b771b passed in fresh clones and were refused by CI, whose visible output named no test. Their commits, up to 50e7ef2c, are gone: no branch, stash or unreachable object has them. So 0.5.0 starts from 092b771b. Only their author's report remains.

| It names | Now |
|---|---|
| Expiry by tags whose change had got 200, and expiry of a version that had become current again | Found again as L102 and L105 |
| A 404 without a marker's headers | Also on the list of open bugs |
| A narrower M37, which let a slow conditional write delay later PUTs by up to 11 s; fixes of G23 and H1 | Lost. They are fixed anew or among the known issues |
| Two bugs that slow machines trigger | Not identified. The process tests ran once on 092b771b with feature version 5, at a load average of about 50 on 32 cores: 572 passed, and the one that needs an idle machine was skipped |
| H19: errors on modelled hard disks; M39: a slow restart of 1,000 processes | No details remain. Measure both again |
| The table of where the main job's time goes; write-back steps that made Linux throttle commits | To be measured again with the work on speed |
| Features: replication and others for which no list remains | For a later release |
