# Scope rules for schemas that were not made for them

Redmine could not be scoped by project. One column has NULLs, and its journals name their parents by a type and an id, with no foreign key.

## A parent with no foreign key

A scope rule already outlasted its foreign key, since migrations drop keys only to make them again. So the call makes a key with no name, and drops it at once.
It then decides scopes and nothing else, and no code that enforces, lists or dumps constraints had to learn of it. A polymorphic rule has one such key for each type.

A dump has the rule before the parent has its primary key, and often before the parent exists. So the rule also keeps the parent's name, and waits on the depots as one with a foreign key does.

## NULL scopes

Such rows are in the global scope. The hard part is taking one out again.

The plain way is to move it under its own id, as from one scope to another. We turned that down: it is how 0.3.0 did it, and [closing.md](closing.md) lists the six bugs that came of it.
A roll call for each row would have needed a second index, and a mover that finds children.

So a change from NULL states the table's rule again. That starts a roll call, and its commit closes the row and its children with the code that any new rule uses.
It reads the whole table and its followers, which is too much for a change that is made often. We expect it to be an administrator's rare act.

Whether a row is closed must follow from that row alone, since an index lists them. So a child in the global scope is open if its location names a parent, and is closed by taking that away.
A child that arrives late under a closed parent is closed by the depot's upkeep.

The options are stored in the rule's own cell. In a cell of their own, a fork could have joined one branch's `nulls => 'everywhere'` to the other's column, and sent private rows to every node.
