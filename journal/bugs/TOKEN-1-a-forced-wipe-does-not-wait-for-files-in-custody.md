# TOKEN-1: a forced wipe does not wait for deleted attachments, nor for any of a depot with `--attachments-mb`

**Found by** an independent model-run test of the fixes to wipes, marks and deleted attachments.

**How it showed.** Such a depot had a photograph under way that needed 4 s. `revoke(force => true, wipe => true)` returned after 0.1 s, and the photograph was erased. deploying.md gives the depot "up to 7 s to deliver what it has". 0.7.0 does not wait at all.

**Cause.** Read, and the controls agree. `stop_and_deliver` (`net/src/fleet/retirement.rs`) asks `risk_to`, whose claim has only the files that a keeper keeps for good. The files in custody are counted in `risk_to_node`. So the depot answers that all is delivered. The files of deleted rows are left out on any depot, so an undo then lacks them.

**Fix.** The depot asks what one that leaves without `force` asks, files included. It therefore uses up its few seconds if a file has only one other copy.

**Tests.** `--case TOKEN-1`. The controls are in `cases_safety_forced_wipes.py`.
