//! The PostgreSQL protocol, logins and TLS.
