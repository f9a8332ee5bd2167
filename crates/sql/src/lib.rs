//! Sessions, DDL, procedural code and the system catalogs.
