//! Finds a type's schema by decoding it again and again, until each variant of each enum in it has been taken.

use std::any::type_name;
use std::collections::{BTreeMap, BTreeSet};

use serde::de::value::{Error, U32Deserializer};
use serde::de::{
    DeserializeOwned, DeserializeSeed, EnumAccess, Error as _, MapAccess, SeqAccess, VariantAccess,
    Visitor,
};
use serde::{Deserializer, forward_to_deserialize_any};

use crate::{Definition, Schema, Shape, Variant};

/// Bounds the runs for one root. Guessed: many times the number of variants.
const RUNS_MAX: usize = 20_000;

impl Schema {
    /// Adds `T` as a root.
    pub fn add<T: DeserializeOwned>(&mut self, root: &str) {
        let mut tracer = Tracer::default();
        self.roots.insert(root.into(), tracer.trace::<T>().0);
        self.types.extend(tracer.types);
    }
}

/// Some values that have every variant between them. Each number in them is 1, and each list has one element.
pub fn samples<T: DeserializeOwned>() -> Vec<T> {
    Tracer::default().trace().1
}

#[derive(Default)]
struct Tracer {
    types: BTreeMap<String, Definition>,
    /// The variants that have yet to be taken, by type and number.
    untaken: BTreeSet<(String, usize)>,
    /// The types that are being decoded.
    stack: Vec<String>,
    /// Whether one of them is there twice. The least value is then given, and nothing is noted.
    is_recurring: bool,
}

impl Tracer {
    fn trace<T: DeserializeOwned>(&mut self) -> (Shape, Vec<T>) {
        let (mut shape, mut values) = (Shape::Tuple(Vec::new()), Vec::new());
        while values.is_empty() || !self.untaken.is_empty() {
            assert!(values.len() < RUNS_MAX, "can't reach {:?}", self.untaken);
            let value = T::deserialize(Source { tracer: self, shape: &mut shape });
            values.push(value.unwrap_or_else(|error| panic!("in {:?}: {error}", self.stack)));
        }
        (shape, values)
    }

    /// Whether some variant within `shape` has yet to be taken.
    fn has_untaken(&self, shape: &Shape, seen: &mut Vec<String>) -> bool {
        match shape {
            Shape::Plain(_) => false,
            Shape::Option(inner) | Shape::List(inner) => self.has_untaken(inner, seen),
            Shape::Tuple(all) => all.iter().any(|it| self.has_untaken(it, seen)),
            Shape::Named(path) => !seen.contains(path) && self.next_variant(path, seen).is_some(),
        }
    }

    fn next_variant(&self, path: &str, seen: &mut Vec<String>) -> Option<usize> {
        seen.push(path.into());
        self.types[path].variants.iter().enumerate().position(|(number, variant)| {
            self.untaken.contains(&(path.into(), number))
                || variant.fields.iter().any(|(_, shape)| self.has_untaken(shape, seen))
        })
    }
}

/// Gives one value, and notes its shape.
struct Source<'a> {
    tracer: &'a mut Tracer,
    shape: &'a mut Shape,
}

impl Source<'_> {
    /// Has `decode` take the variant that is due of the type `T`, and give its fields.
    fn named<T>(
        self,
        (name, variants): (&str, Option<&[&str]>),
        decode: impl FnOnce(&mut Fields<'_>, usize) -> Result<T, Error>,
    ) -> Result<T, Error> {
        let (tracer, path) = (self.tracer, type_name::<T>().to_owned());
        *self.shape = Shape::Named(path.clone());
        let was_recurring = tracer.is_recurring;
        tracer.is_recurring |= tracer.stack.contains(&path);
        if !tracer.is_recurring && !tracer.types.contains_key(&path) {
            let variant = |name: &&str| Variant { name: (*name).into(), fields: Vec::new() };
            let all = Vec::from_iter(variants.unwrap_or(&[""]).iter().map(variant));
            tracer.untaken.extend((0..all.len()).map(|number| (path.clone(), number)));
            let definition =
                Definition { name: name.into(), is_enum: variants.is_some(), variants: all };
            tracer.types.insert(path.clone(), definition);
        }
        let next = || tracer.next_variant(&path, &mut tracer.stack.clone());
        let number = (!tracer.is_recurring).then(next).flatten().unwrap_or(0);
        tracer.stack.push(path.clone());
        let mut fields = Fields::of(tracer, 0);
        let value = decode(&mut fields, number)?;
        let name = |at: usize| fields.names.get(at).map_or(at.to_string(), |&it| it.into());
        let fields = Vec::from_iter((0..).map(name).zip(fields.shapes));
        tracer.stack.pop();
        if !tracer.is_recurring {
            tracer.types.entry(path.clone()).and_modify(|it| it.variants[number].fields = fields);
            tracer.untaken.remove(&(path, number));
        }
        tracer.is_recurring = was_recurring;
        Ok(value)
    }
}

/// Gives some values in a row, and notes their shapes.
struct Fields<'a> {
    tracer: &'a mut Tracer,
    left: usize,
    names: &'static [&'static str],
    shapes: Vec<Shape>,
}

impl<'a> Fields<'a> {
    fn of(tracer: &'a mut Tracer, left: usize) -> Self {
        Self { tracer, left, names: &[], shapes: Vec::new() }
    }

    fn next(&mut self) -> Source<'_> {
        Source { tracer: self.tracer, shape: self.shapes.push_mut(Shape::Tuple(Vec::new())) }
    }

    fn visit<'de, V: Visitor<'de>>(&mut self, count: usize, visitor: V) -> Result<V::Value, Error> {
        self.left = count;
        visitor.visit_seq(self)
    }
}

macro_rules! plain {
    ($($method:ident $name:literal $visit:ident $value:expr;)*) => {$(
        fn $method<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
            *self.shape = Shape::Plain($name.into());
            visitor.$visit($value)
        }
    )*};
}

impl<'de> Deserializer<'de> for Source<'_> {
    type Error = Error;

    plain! {
        deserialize_bool "bool" visit_bool false;
        deserialize_u8 "u8" visit_u8 1;
        deserialize_u16 "u16" visit_u16 1;
        deserialize_u32 "u32" visit_u32 1;
        deserialize_u64 "u64" visit_u64 1;
        deserialize_u128 "u128" visit_u128 1;
        deserialize_i8 "i8" visit_i8 1;
        deserialize_i16 "i16" visit_i16 1;
        deserialize_i32 "i32" visit_i32 1;
        deserialize_i64 "i64" visit_i64 1;
        deserialize_f32 "f32" visit_f32 1.0;
        deserialize_f64 "f64" visit_f64 1.0;
        deserialize_str "str" visit_borrowed_str "1";
        deserialize_string "str" visit_borrowed_str "1";
        deserialize_bytes "bytes" visit_borrowed_bytes b"1";
        deserialize_byte_buf "bytes" visit_borrowed_bytes b"1";
    }

    forward_to_deserialize_any!(char identifier ignored_any);

    fn is_human_readable(&self) -> bool {
        false
    }

    fn deserialize_any<V: Visitor<'de>>(self, _: V) -> Result<V::Value, Error> {
        Err(Error::custom("nothing that is sent or stored may have such a type"))
    }

    fn deserialize_unit<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        visitor.visit_unit()
    }

    fn deserialize_unit_struct<V: Visitor<'de>>(
        self,
        _: &str,
        visitor: V,
    ) -> Result<V::Value, Error> {
        visitor.visit_unit()
    }

    fn deserialize_newtype_struct<V: Visitor<'de>>(
        self,
        _: &str,
        visitor: V,
    ) -> Result<V::Value, Error> {
        visitor.visit_newtype_struct(self)
    }

    fn deserialize_option<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        if self.tracer.is_recurring {
            return visitor.visit_none();
        }
        let mut fields = Fields::of(self.tracer, 1);
        let value = visitor.visit_some(fields.next())?;
        *self.shape = Shape::Option(fields.shapes.remove(0).into());
        Ok(value)
    }

    fn deserialize_seq<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        let count = usize::from(!self.tracer.is_recurring);
        let mut fields = Fields::of(self.tracer, 0);
        let value = fields.visit(count, visitor)?;
        fields.shapes.pop().into_iter().for_each(|it| *self.shape = Shape::List(it.into()));
        Ok(value)
    }

    fn deserialize_map<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        let count = usize::from(!self.tracer.is_recurring);
        let mut fields = Fields::of(self.tracer, count);
        let value = visitor.visit_map(&mut fields)?;
        *self.shape = Shape::List(Shape::Tuple(fields.shapes).into());
        Ok(value)
    }

    fn deserialize_tuple<V: Visitor<'de>>(
        self,
        count: usize,
        visitor: V,
    ) -> Result<V::Value, Error> {
        let mut fields = Fields::of(self.tracer, 0);
        let value = fields.visit(count, visitor)?;
        *self.shape = Shape::Tuple(fields.shapes);
        Ok(value)
    }

    fn deserialize_tuple_struct<V: Visitor<'de>>(
        self,
        _: &str,
        count: usize,
        visitor: V,
    ) -> Result<V::Value, Error> {
        self.deserialize_tuple(count, visitor)
    }

    fn deserialize_struct<V: Visitor<'de>>(
        self,
        name: &str,
        names: &'static [&'static str],
        visitor: V,
    ) -> Result<V::Value, Error> {
        self.named((name, None), |fields, _| fields.struct_variant(names, visitor))
    }

    fn deserialize_enum<V: Visitor<'de>>(
        self,
        name: &str,
        variants: &'static [&'static str],
        visitor: V,
    ) -> Result<V::Value, Error> {
        self.named((name, Some(variants)), |fields, number| {
            visitor.visit_enum(Choice(fields, number))
        })
    }
}

impl<'de> SeqAccess<'de> for Fields<'_> {
    type Error = Error;

    fn next_element_seed<S: DeserializeSeed<'de>>(
        &mut self,
        seed: S,
    ) -> Result<Option<S::Value>, Error> {
        let Some(left) = self.left.checked_sub(1) else { return Ok(None) };
        self.left = left;
        seed.deserialize(self.next()).map(Some)
    }
}

impl<'de> MapAccess<'de> for Fields<'_> {
    type Error = Error;

    fn next_key_seed<S: DeserializeSeed<'de>>(
        &mut self,
        seed: S,
    ) -> Result<Option<S::Value>, Error> {
        self.next_element_seed(seed)
    }

    fn next_value_seed<S: DeserializeSeed<'de>>(&mut self, seed: S) -> Result<S::Value, Error> {
        seed.deserialize(self.next())
    }
}

/// The variant with this number.
struct Choice<'a, 'b>(&'a mut Fields<'b>, usize);

impl<'de, 'a, 'b> EnumAccess<'de> for Choice<'a, 'b> {
    type Error = Error;
    type Variant = &'a mut Fields<'b>;

    fn variant_seed<S: DeserializeSeed<'de>>(
        self,
        seed: S,
    ) -> Result<(S::Value, Self::Variant), Error> {
        Ok((seed.deserialize(U32Deserializer::new(self.1 as u32))?, self.0))
    }
}

impl<'de> VariantAccess<'de> for &mut Fields<'_> {
    type Error = Error;

    fn unit_variant(self) -> Result<(), Error> {
        Ok(())
    }

    fn newtype_variant_seed<S: DeserializeSeed<'de>>(self, seed: S) -> Result<S::Value, Error> {
        seed.deserialize(self.next())
    }

    fn tuple_variant<V: Visitor<'de>>(self, count: usize, visitor: V) -> Result<V::Value, Error> {
        self.visit(count, visitor)
    }

    fn struct_variant<V: Visitor<'de>>(
        self,
        names: &'static [&'static str],
        visitor: V,
    ) -> Result<V::Value, Error> {
        self.names = names;
        self.visit(names.len(), visitor)
    }
}
