//! Sequences.

use siding_syntax::ast::{Name, Persistence, SequenceOptions};
use siding_tables::catalog::{Column, Definition, ObjectKind, Relation, Sequence};
use siding_tables::{Catalog, Oid, TableLock, Wait};
use siding_values::{Result, Type, bail, error};

use crate::names::{column_position, undefined_relation};
use crate::runner::Runner;

pub fn range_of(ty: &Type) -> (i64, i64) {
    match ty.length() {
        2 => (i16::MIN.into(), i16::MAX.into()),
        4 => (i32::MIN.into(), i32::MAX.into()),
        _ => (i64::MIN, i64::MAX),
    }
}

/// Whether it is the sequence of an identity column.
pub fn is_identity(catalog: &Catalog, sequence: &Sequence) -> bool {
    let Some(Definition::Column(owner)) =
        sequence.owner.and_then(|owner| catalog.definition(owner))
    else {
        return false;
    };
    owner
        .identity
        .is_some_and(|identity| identity.sequence == sequence.oid)
}

fn check(sequence: &Sequence) -> Result<()> {
    let Sequence {
        start,
        minimum,
        maximum,
        ref data_type,
        ..
    } = *sequence;
    let (least, most) = range_of(data_type);
    let problem = match () {
        () if !data_type.is_integer() => {
            "sequence type must be smallint, integer, or bigint".to_owned()
        }
        () if sequence.increment == 0 => "INCREMENT must not be zero".to_owned(),
        () if maximum > most => {
            format!("MAXVALUE ({maximum}) is out of range for sequence data type {data_type}")
        }
        () if minimum < least => {
            format!("MINVALUE ({minimum}) is out of range for sequence data type {data_type}")
        }
        () if minimum >= maximum => {
            format!("MINVALUE ({minimum}) must be less than MAXVALUE ({maximum})")
        }
        () if start < minimum => {
            format!("START value ({start}) cannot be less than MINVALUE ({minimum})")
        }
        () if start > maximum => {
            format!("START value ({start}) cannot be greater than MAXVALUE ({maximum})")
        }
        () if sequence.cache < 1 => format!("CACHE ({}) must be greater than zero", sequence.cache),
        () => return Ok(()),
    };
    bail!(INVALID_PARAMETER_VALUE, "{problem}")
}

impl Runner {
    pub(super) fn create_sequence(
        &self,
        name: &Name,
        persistence: Persistence,
        if_not_exists: bool,
        options: &SequenceOptions,
    ) -> Result<()> {
        let schema = self.creation_schema(name, persistence == Persistence::Temporary)?;
        if !self.relation_is_new(schema, &name.name, if_not_exists)? {
            return Ok(());
        }
        let sequence = self.new_sequence(schema, name.name.clone(), Type::INT8, options)?;
        self.store_sequence(sequence, options)
    }

    /// The sequence of a serial or identity column, not yet stored and with no owner.
    pub(super) fn sequence_for(
        &self,
        column: &Column,
        options: &SequenceOptions,
    ) -> Result<Sequence> {
        let table = self.table(column.table)?;
        let chosen = || self.choose_name(&table, std::slice::from_ref(&column.name), "seq");
        let name = options
            .sequence_name
            .as_ref()
            .map_or_else(chosen, |name| name.name.clone());
        self.relation_is_new(table.schema, &name, false)?;
        self.new_sequence(table.schema, name, column.data_type.clone(), options)
    }

    fn new_sequence(
        &self,
        schema: Oid,
        name: String,
        data_type: Type,
        options: &SequenceOptions,
    ) -> Result<Sequence> {
        let oid = self
            .transaction
            .new_oid(ObjectKind::Sequence, schema, &name)?;
        self.session.connection.forget_sequence(oid);
        let (start, increment, minimum, maximum, cache) = (1, 1, 1, 1, 1);
        let mut sequence = Sequence {
            oid,
            schema,
            name,
            data_type,
            start,
            increment,
            minimum,
            maximum,
            cache,
            cycle: false,
            owner: None,
        };
        let (minimum, maximum) = (
            options.minimum.or(Some(None)),
            options.maximum.or(Some(None)),
        );
        self.apply_options(
            &mut sequence,
            &SequenceOptions {
                minimum,
                maximum,
                ..options.clone()
            },
        )?;
        sequence.start = options.start.unwrap_or(if sequence.increment > 0 {
            sequence.minimum
        } else {
            sequence.maximum
        });
        check(&sequence)?;
        Ok(sequence)
    }

    fn apply_options(&self, sequence: &mut Sequence, options: &SequenceOptions) -> Result<()> {
        let (old_least, old_most) = range_of(&sequence.data_type);
        if let Some(written) = &options.type_name {
            sequence.data_type = self.resolve_type(written)?;
        }
        let (least, most) = range_of(&sequence.data_type);
        sequence.increment = options.increment.unwrap_or(sequence.increment);
        let natural = if sequence.increment > 0 {
            (1, most)
        } else {
            (least, -1)
        };
        // A bound that was the old type's follows the type.
        let follow = |bound: i64, old: i64, new: i64| if bound == old { new } else { bound };
        sequence.minimum = options
            .minimum
            .map_or(follow(sequence.minimum, old_least, least), |given| {
                given.unwrap_or(natural.0)
            });
        sequence.maximum = options
            .maximum
            .map_or(follow(sequence.maximum, old_most, most), |given| {
                given.unwrap_or(natural.1)
            });
        sequence.start = options.start.unwrap_or(sequence.start);
        sequence.cache = options.cache.unwrap_or(sequence.cache);
        sequence.cycle = options.cycle.unwrap_or(sequence.cycle);
        match &options.owned_by {
            Some(Some((table, column))) => {
                let table = self.lock_table(table, TableLock::AccessShare)?;
                if table.schema != sequence.schema {
                    bail!(
                        OBJECT_NOT_IN_PREREQUISITE_STATE,
                        "sequence must be in same schema as table it is linked to"
                    );
                }
                sequence.owner = Some(table.columns[column_position(&table, column)?].oid);
            }
            Some(None) => sequence.owner = None,
            None => {}
        }
        Ok(())
    }

    pub(super) fn alter_sequence(
        &self,
        name: &Name,
        if_exists: bool,
        options: &SequenceOptions,
    ) -> Result<()> {
        match self.lock_relation(name, TableLock::ShareRowExclusive, Wait::Block)? {
            Some(Relation::Sequence(sequence))
                if options.owned_by.is_some() && is_identity(&self.catalog(), &sequence) =>
            {
                bail!(
                    FEATURE_NOT_SUPPORTED,
                    "cannot change ownership of identity sequence"
                )
            }
            Some(Relation::Sequence(sequence)) => self.change_sequence(sequence.oid, options),
            Some(_) => bail!(WRONG_OBJECT_TYPE, "\"{}\" is not a sequence", name.name),
            None => self.fail_or_skip(undefined_relation(name), if_exists),
        }
    }

    pub(super) fn change_sequence(&self, oid: Oid, options: &SequenceOptions) -> Result<()> {
        let found = self
            .catalog()
            .sequence(oid)
            .map(|sequence| Sequence::clone(sequence));
        let mut sequence =
            found.ok_or_else(|| error!(UNDEFINED_TABLE, "the sequence was dropped meanwhile"))?;
        self.apply_options(&mut sequence, options)?;
        check(&sequence)?;
        self.store_sequence(sequence, options)
    }

    fn store_sequence(&self, sequence: Sequence, options: &SequenceOptions) -> Result<()> {
        let (oid, restart) = (
            sequence.oid,
            options.restart.map(|value| value.unwrap_or(sequence.start)),
        );
        if let Some(value) =
            restart.filter(|value| !(sequence.minimum..=sequence.maximum).contains(value))
        {
            bail!(
                INVALID_PARAMETER_VALUE,
                "RESTART value ({value}) is outside MINVALUE and MAXVALUE"
            );
        }
        self.store(Definition::Sequence(sequence))?;
        restart.map_or(Ok(()), |value| self.restart_sequence(oid, value))
    }
}
