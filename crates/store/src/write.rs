//! The write path, which local commits and merges of peers' changes share.

pub(crate) mod batch;
pub(crate) mod brake;
pub(crate) mod changes;
pub(crate) mod commit_hook;
pub(crate) mod editing;
pub(crate) mod evolution;
pub(crate) mod group;
pub(crate) mod merge;
pub(crate) mod outbox;
pub(crate) mod parallel;
pub(crate) mod placer;
pub(crate) mod rehearsal;
pub(crate) mod rewrite;
pub(crate) mod room;
pub(crate) mod round;
pub(crate) mod row_ids;
pub(crate) mod run;
pub(crate) mod sorter;
pub(crate) mod staged;
pub(crate) mod undecided;
pub(crate) mod unsynced;
pub(crate) mod vacancies;
pub(crate) mod write_set;
