# `hoptrace-lab run retention` can exit 1 on three cores

- **Found by** one of two runs on three cores (seed 1809877368). Every gate was zero, and all 36,000 traces were conclusive.
- **Showed** as 225 retryable refusals outside the time that the lab allows for a fault, one of them with 5.1 MB used and 2.1 MB reserved of a quota of 8 MiB.
- **Cause.** etcd's content and history, and 16 KiB for each running trace, passed 85% of the quota. etcd was largest after the emptied disk and after the restart of all controllers, so a backlog is the likely trigger; the times of the refusals were not recorded.
- **Open.** No fix was tried, and only the scenario shows it. A later run with that seed on three cores exited 0.
