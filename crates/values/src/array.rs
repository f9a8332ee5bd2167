//! Arrays: up to six dimensions, each with its own lower bound, over a flat list of elements in row order.

use std::cmp::Ordering;
use std::sync::OnceLock;

use smallvec::SmallVec;

use crate::value::{MAX_LENGTH, check_room, collect_bounded};
use crate::{Context, Error, Result, Value, bail, error};

pub(crate) const MAX_DIMENSIONS: usize = 6;
const MAX_ELEMENTS: usize = MAX_LENGTH / size_of::<Value>();

#[derive(Clone, Debug, Default)]
pub struct Array {
    /// None if there are no elements.
    dimensions: SmallVec<[Dimension; 1]>,
    elements: Vec<Value>,
    /// The positions of the elements in their sorted order, once [`Array::search`] has needed them.
    sorted: OnceLock<Box<[u32]>>,
    /// What [`Array::elements_size`] found. A new array is measured against the limit for one value,
    /// and then against the session's.
    elements_size: OnceLock<usize>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Dimension {
    pub lower: i32,
    pub length: usize,
}

impl Dimension {
    pub fn upper(self) -> i64 {
        i64::from(self.lower) + self.length as i64 - 1
    }

    /// The dimension from one subscript to another, which are 32-bit integers.
    pub(crate) fn spanning(lower: i64, upper: i64) -> Self {
        Self {
            lower: lower as i32,
            length: (upper - lower + 1).max(0) as usize,
        }
    }
}

/// The two ends of a slice, where `None` is the array's own.
pub(crate) type Bounds = (Option<i64>, Option<i64>);

fn bad_subscript(message: &str) -> Error {
    error!(ARRAY_SUBSCRIPT_ERROR, "{message}")
}

impl Array {
    /// One dimension that starts at 1.
    pub fn new(elements: Vec<Value>) -> Self {
        Self::starting_at(1, elements)
    }

    /// One dimension that starts at 0.
    pub fn vector(elements: Vec<Value>) -> Self {
        Self::starting_at(0, elements)
    }

    fn starting_at(lower: i32, elements: Vec<Value>) -> Self {
        let dimension = (!elements.is_empty()).then_some(Dimension {
            lower,
            length: elements.len(),
        });
        Self {
            dimensions: dimension.into_iter().collect(),
            elements,
            ..Self::default()
        }
    }

    /// The number of elements in an array of these dimensions, if such an array is allowed.
    pub(crate) fn size(dimensions: &[Dimension]) -> Result<usize> {
        if dimensions.len() > MAX_DIMENSIONS {
            let count = dimensions.len();
            bail!(
                PROGRAM_LIMIT_EXCEEDED,
                "number of array dimensions ({count}) exceeds the maximum allowed (6)"
            );
        }
        let first = usize::from(!dimensions.is_empty());
        let size = dimensions.iter().fold(first, |size, dimension| {
            size.saturating_mul(dimension.length)
        });
        if size > MAX_ELEMENTS
            || dimensions
                .iter()
                .any(|dimension| dimension.length > MAX_ELEMENTS)
        {
            bail!(
                PROGRAM_LIMIT_EXCEEDED,
                "array size exceeds the maximum allowed ({MAX_ELEMENTS})"
            );
        }
        if let Some(dimension) = dimensions
            .iter()
            .find(|dimension| dimension.upper() >= i32::MAX.into())
        {
            bail!(
                PROGRAM_LIMIT_EXCEEDED,
                "array lower bound is too large: {}",
                dimension.lower
            );
        }
        Ok(size)
    }

    pub fn with_dimensions(dimensions: &[Dimension], elements: Vec<Value>) -> Result<Self> {
        match Self::size(dimensions)? {
            size if size != elements.len() => {
                Err(bad_subscript("array dimensions do not match its elements"))
            }
            0 => Ok(Self::default()),
            _ => Ok(Self {
                dimensions: dimensions.into(),
                elements,
                ..Self::default()
            }),
        }
    }

    /// An array with one more dimension, whose rows are arrays of one shape. NULL counts as an empty array.
    pub fn stack(rows: &[Value]) -> Result<Self> {
        let shape = |row| Value::as_array(row).map_or(&[][..], Self::dimensions);
        let inner = rows.first().map(shape).unwrap_or_default();
        if rows.iter().any(|row| shape(row) != inner) {
            return Err(bad_subscript(
                "multidimensional arrays must have array expressions with matching dimensions",
            ));
        }
        if inner.is_empty() {
            return Ok(Self::default());
        }
        let dimensions = [
            &[Dimension {
                lower: 1,
                length: rows.len(),
            }],
            inner,
        ]
        .concat();
        Self::size(&dimensions)?;
        let elements = rows
            .iter()
            .filter_map(Value::as_array)
            .flat_map(Self::elements)
            .cloned()
            .collect();
        Self::with_dimensions(&dimensions, elements)
    }

    pub fn dimensions(&self) -> &[Dimension] {
        &self.dimensions
    }

    pub fn elements(&self) -> &[Value] {
        &self.elements
    }

    /// The sum of the elements' [`Value::memory_size`].
    pub(crate) fn elements_size(&self) -> usize {
        let measure = || self.elements.iter().map(Value::memory_size).sum();
        *self.elements_size.get_or_init(measure)
    }

    /// An array of the same shape with each element converted.
    pub fn map(&self, convert: impl FnMut(&Value) -> Result<Value>) -> Result<Self> {
        Ok(Self {
            dimensions: self.dimensions.clone(),
            elements: collect_bounded(self.elements.iter().map(convert))?,
            ..Self::default()
        })
    }

    /// Whether an element equals `value`, in logarithmic time after the first search.
    pub(crate) fn search(&self, value: &Value) -> bool {
        let element = |position: &u32| &self.elements[*position as usize];
        let sorted = self.sorted.get_or_init(|| {
            let mut positions: Box<[u32]> = (0..self.elements.len() as u32).collect();
            positions.sort_unstable_by_key(element);
            positions
        });
        sorted.binary_search_by_key(&value, element).is_ok()
    }

    fn position(&self, subscripts: &[i64]) -> Option<usize> {
        if subscripts.len() != self.dimensions.len() || subscripts.is_empty() {
            return None;
        }
        self.dimensions
            .iter()
            .zip(subscripts)
            .try_fold(0, |position, (dimension, subscript)| {
                let offset = usize::try_from(subscript - i64::from(dimension.lower)).ok()?;
                (offset < dimension.length).then_some(position * dimension.length + offset)
            })
    }

    pub(crate) fn get(&self, subscripts: &[i64]) -> Option<&Value> {
        self.position(subscripts)
            .map(|position| &self.elements[position])
    }

    /// The positions of the elements of a part that lies within the array, in row order.
    fn positions(&self, part: &[Dimension]) -> Vec<usize> {
        self.dimensions
            .iter()
            .zip(part)
            .fold(vec![0], |outer, (dimension, part)| {
                let first = part.lower.abs_diff(dimension.lower) as usize;
                let offsets = first..first + part.length;
                outer
                    .iter()
                    .flat_map(|outer| {
                        offsets
                            .clone()
                            .map(move |offset| outer * dimension.length + offset)
                    })
                    .collect()
            })
    }

    /// The part that the bounds name, whether or not it lies within the array.
    fn part(&self, bounds: &[Bounds]) -> Vec<(i64, i64)> {
        let ends = self
            .dimensions
            .iter()
            .enumerate()
            .map(|(index, dimension)| {
                let (lower, upper) = bounds.get(index).copied().unwrap_or_default();
                (
                    lower.unwrap_or(dimension.lower.into()),
                    upper.unwrap_or(dimension.upper()),
                )
            });
        ends.collect()
    }

    pub(crate) fn slice(&self, bounds: &[Bounds]) -> Result<Self> {
        let clip = |((lower, upper), own): ((i64, i64), &Dimension)| {
            Dimension::spanning(lower.max(own.lower.into()), upper.min(own.upper()))
        };
        let mut part: Vec<_> = self
            .part(bounds)
            .into_iter()
            .zip(&self.dimensions)
            .map(clip)
            .collect();
        if bounds.len() > part.len() || Self::size(&part)? == 0 {
            return Ok(Self::default());
        }
        let elements = self
            .positions(&part)
            .into_iter()
            .map(|position| self.elements[position].clone())
            .collect();
        part.iter_mut().for_each(|dimension| dimension.lower = 1);
        Self::with_dimensions(&part, elements)
    }

    /// Replaces a slice. An empty or one-dimensional array grows to hold it, with NULLs in any gap.
    pub(crate) fn assign(
        &mut self,
        bounds: &[Bounds],
        source: &[Value],
        context: &dyn Context,
    ) -> Result<()> {
        let ends = match self.dimensions.len() {
            0 => bounds
                .iter()
                .map(|(lower, upper)| lower.zip(*upper))
                .collect::<Option<_>>(),
            count if bounds.len() > count => {
                return Err(bad_subscript("wrong number of array subscripts"));
            }
            _ => Some(self.part(bounds)),
        };
        let ends = ends
            .ok_or_else(|| bad_subscript("array slice subscript must provide both boundaries"))?;
        if ends.iter().any(|(lower, upper)| upper < lower) {
            return Err(bad_subscript("upper bound cannot be less than lower bound"));
        }
        let part: Vec<_> = ends
            .into_iter()
            .map(|(lower, upper)| Dimension::spanning(lower, upper))
            .collect();
        if source.len() < Self::size(&part)? {
            return Err(bad_subscript("source array too small"));
        }
        self.sorted.take();
        self.elements_size.take();
        self.grow(&part, context)?;
        for (position, value) in self.positions(&part).into_iter().zip(source) {
            self.elements[position] = value.clone();
        }
        Ok(())
    }

    fn grow(&mut self, part: &[Dimension], context: &dyn Context) -> Result<()> {
        match &mut self.dimensions[..] {
            [] => *self = Self::with_dimensions(part, vec![Value::Null; Self::size(part)?])?,
            [own] => {
                let grown = Dimension::spanning(
                    own.lower.min(part[0].lower).into(),
                    own.upper().max(part[0].upper()),
                );
                let size = Self::size(&[grown])?;
                check_room((size - self.elements.len()) * size_of::<Value>(), context)?;
                self.elements.splice(
                    ..0,
                    vec![Value::Null; own.lower.abs_diff(grown.lower) as usize],
                );
                self.elements.resize(size, Value::Null);
                *own = grown;
            }
            own if own
                .iter()
                .zip(part)
                .all(|(own, part)| own.lower <= part.lower && part.upper() <= own.upper()) => {}
            _ => return Err(bad_subscript("array subscript out of range")),
        }
        Ok(())
    }
}

impl Ord for Array {
    fn cmp(&self, other: &Self) -> Ordering {
        let (left, right) = (self.dimensions.iter(), other.dimensions.iter());
        let (length, lower) = (
            |dimension: &Dimension| dimension.length,
            |dimension: &Dimension| dimension.lower,
        );
        (self.elements.cmp(&other.elements))
            .then(left.len().cmp(&right.len()))
            .then_with(|| left.clone().map(length).cmp(right.clone().map(length)))
            .then_with(|| left.map(lower).cmp(right.map(lower)))
    }
}

crate::value::order_by_cmp!(Array);
