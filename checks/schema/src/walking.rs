//! Reads postcard by a schema, as a program would that has only the variants of some format.

use huddle_wire::version::FormatVersion;
use serde::Deserialize;

use crate::{Definition, Schema, Shape, Variant};

/// Sees each variant of an enum that the bytes have. An error ends the walk.
type Visit<'a> = &'a mut dyn FnMut(&Definition, &Variant) -> Result<(), String>;

fn take<'a, T: Deserialize<'a>>(bytes: &mut &'a [u8]) -> Result<T, String> {
    let (value, rest) = postcard::take_from_bytes(bytes).map_err(|it| it.to_string())?;
    *bytes = rest;
    Ok(value)
}

impl Schema {
    /// Fails unless `bytes` are one value of `root`, which uses nothing that `format` lacks.
    pub fn check(&self, root: &str, bytes: &[u8], format: FormatVersion) -> Result<(), String> {
        self.walk(root, bytes, &mut |definition, variant| match definition.gate_of(variant) {
            Some(gate) if gate > format => {
                Err(format!("format {format} has no {}", definition.name_of(variant)))
            }
            _ => Ok(()),
        })
    }

    /// Shows `visit` the variants in one value of `root`.
    pub fn walk(&self, root: &str, mut bytes: &[u8], visit: Visit<'_>) -> Result<(), String> {
        self.walk_shape(&self.roots[root], &mut bytes, visit)?;
        if bytes.is_empty() { Ok(()) } else { Err(format!("{} bytes are left over", bytes.len())) }
    }

    fn walk_shape(&self, shape: &Shape, bytes: &mut &[u8], visit: Visit<'_>) -> Result<(), String> {
        match shape {
            Shape::Plain(name) => match name.as_str() {
                "bool" | "u8" | "i8" => take::<u8>(bytes).map(drop),
                "f32" => take::<f32>(bytes).map(drop),
                "f64" => take::<f64>(bytes).map(drop),
                "str" | "bytes" => take::<&[u8]>(bytes).map(drop),
                _ => take::<u128>(bytes).map(drop),
            },
            Shape::Option(inner) | Shape::List(inner) => {
                (0..take::<u64>(bytes)?).try_for_each(|_| self.walk_shape(inner, bytes, visit))
            }
            Shape::Tuple(all) => all.iter().try_for_each(|it| self.walk_shape(it, bytes, visit)),
            Shape::Named(path) => {
                let definition = &self.types[path];
                let number = if definition.is_enum { take::<usize>(bytes)? } else { 0 };
                let variant = definition.variants.get(number);
                let variant = variant.ok_or_else(|| format!("{path} has no variant {number}"))?;
                if definition.is_enum {
                    visit(definition, variant)?;
                }
                variant.fields.iter().try_for_each(|(_, it)| self.walk_shape(it, bytes, visit))
            }
        }
    }
}
