//! Checks values against a real PostgreSQL, and their encodings against their own laws.

mod collations;
mod encodings;
mod limits;
mod mutations;
mod oracle;
mod samples;
mod stored;
