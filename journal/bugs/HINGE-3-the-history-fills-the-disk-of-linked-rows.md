# HINGE-3: the history fills a small disk that `rows` links to

**Found by** an independent model-run test of the late fixes for releases, attachments, wipes and cramped disks.

**How it showed.** With 60 MB free there, the 15th update of a table of 2 MB got `53100`, and still did after 10 s. The history had kept all 30,000 entries. With the whole folder on that disk, all 60 updates succeed. 0.7.0 has it too.

**Cause.** Read, and the control agrees. `allowance` (`store/src/history/recording.rs`) measures the data folder's disk, and the history is stored in `rows`.

**Open.**

**Tests.** `--case HINGE-3`. The control is in `cases_store_history_on_linked_rows.py`.
