# The syntax tree

**Problem.** Existing applications send whatever PostgreSQL accepts, and a clause that is parsed and then ignored is the
worst bug that we can have. `pg_raw_parse` gives us PostgreSQL's own grammar, as a tree of C structs in a memory
context.

**Options.** Only the last was built; the others were reasoned about.

- Hand the C tree to the binder. There is no copy, but every layer would depend on a young crate, on integer flags and
  on lists of untyped nodes, and each would have to remember to refuse the fields that it does not read.
- `sqlparser`. It is plain Rust, but its grammar is not PostgreSQL's, so precedence and error positions would differ.
- Our own tree, holding only what Siding supports. Refusal happens once, in `syntax::convert`, and the layers above match
  on enums that the compiler checks.

**Depth.** Every later pass recurses, so the limit is set once, here: 1,000 levels, of which a query costs three. Chains
of AND, OR and one set operator are flattened, because generated SQL makes them long. The grammar builds `1 + 1 + ...`,
`a::t::t...`, `(a).b.c...` and chains of joins by a loop, so its own limit (10,000 states, "memory exhausted") never sees
them; the conversion counts them. All of these are tested at 100,000.

**What the crate does not offer.** Found by reading it:

- An error's position is in a private field, and its SQLSTATE is dropped. We read the first through one `unsafe` line and
  recover the second from the message.
- `GrantStmt::objects` panics on anything but a table, so `GRANT ... ON SCHEMA` would have been a way for a client to
  cause a panic. That is the second `unsafe` line. The version is pinned for both.
- The C library takes a new thread-specific key for each thread that parses, and never returns it, so after 1,024 connections no other
  library could have got one. We make and delete a key to learn which number comes next, let the library take it, delete it again, and
  free the library's memory from a Rust thread-local. Wrapping `pthread_key_create` in the linker and pooling the sessions' threads were
  only reasoned about: the first cannot tell whose call it is, and the second still leaks up to the peak of connections.
- The grammar is PostgreSQL 18's. What it adds is refused with 0A000 where 15 says 42601. Its tree does not say that a number was
  written `1_000` or `0x10`, so `numbers.rs` reads the text a second time.
