//! What a schema has changed since a release. It may only have appended variants that a later format's feature names.

use std::collections::BTreeSet;

use huddle_wire::version::FormatVersion;

use crate::{Schema, Shape, Variant};

struct Comparison<'a> {
    frozen: &'a Schema,
    present: &'a Schema,
    format: FormatVersion,
    compared: BTreeSet<(&'a str, &'a str)>,
    changes: Vec<String>,
}

impl Schema {
    /// Each change since `frozen`, the schema of `format`, that has no gate.
    pub fn ungated_changes(&self, frozen: &Self, format: FormatVersion) -> Vec<String> {
        let (compared, changes) = Default::default();
        let mut comparison = Comparison { frozen, present: self, format, compared, changes };
        for (root, shape) in &frozen.roots {
            match self.roots.get(root) {
                Some(present) => comparison.shapes(root, shape, present),
                None => comparison.changes.push(format!("{root} is no longer traced")),
            }
        }
        comparison.changes
    }
}

/// A name that both have, in different places.
fn moved<'a>(
    frozen: impl Iterator<Item = &'a String>,
    present: impl Iterator<Item = &'a String>,
) -> Option<&'a String> {
    let pairs = Vec::from_iter(frozen.zip(present).filter(|(before, now)| before != now));
    pairs.iter().map(|it| it.0).find(|name| pairs.iter().any(|it| it.1 == *name))
}

impl<'a> Comparison<'a> {
    fn shapes(&mut self, place: &str, frozen: &'a Shape, present: &'a Shape) {
        match (frozen, present) {
            (Shape::Plain(before), Shape::Plain(now)) if before == now => {}
            (Shape::Option(before), Shape::Option(now))
            | (Shape::List(before), Shape::List(now)) => self.shapes(place, before, now),
            (Shape::Tuple(before), Shape::Tuple(now)) if before.len() == now.len() => {
                before.iter().zip(now).for_each(|(before, now)| self.shapes(place, before, now));
            }
            (Shape::Named(before), Shape::Named(now)) => self.types(before, now),
            _ => self.changes.push(format!("{place} was {frozen:?}, and is {present:?}")),
        }
    }

    fn types(&mut self, frozen_path: &'a str, path: &'a str) {
        if !self.compared.insert((frozen_path, path)) {
            return;
        }
        let (before, now) = (&self.frozen.types[frozen_path], &self.present.types[path]);
        if before.is_enum != now.is_enum || before.variants.len() > now.variants.len() {
            return self.changes.push(format!("{path} lacks variants that it had"));
        }
        let [names_before, names] = [before, now].map(|it| it.variants.iter().map(|it| &it.name));
        if let Some(name) = moved(names_before, names) {
            return self.changes.push(format!("{path}::{name} has another number"));
        }
        for (number, variant) in now.variants.iter().enumerate() {
            let place = [path, &variant.name].join(if now.is_enum { "::" } else { "" });
            match before.variants.get(number) {
                Some(frozen) => self.variants(&place, frozen, variant),
                None if now.gate_of(variant) > Some(self.format) => {}
                None => self.changes.push(format!("{place} is new, and no later feature names it")),
            }
        }
    }

    fn variants(&mut self, place: &str, frozen: &'a Variant, present: &'a Variant) {
        let [before, now] = [frozen, present].map(|it| it.fields.iter().map(|it| &it.0));
        if before.len() != now.len() {
            self.changes.push(format!(
                "{place} had {} fields, and has {}",
                before.len(),
                now.len()
            ));
        } else if let Some(name) = moved(before, now) {
            self.changes.push(format!("{place}.{name} is in another place"));
        } else {
            for ((_, before), (name, now)) in frozen.fields.iter().zip(&present.fields) {
                self.shapes(&format!("{place}.{name}"), before, now);
            }
        }
    }
}

#[cfg(test)]
#[allow(dead_code, reason = "only the types' shapes are wanted")]
mod tests {
    use huddle_wire::version::WIRE_VERSION;
    use serde::Deserialize;

    use super::*;

    /// Gives a root `Command` with these variants, which may contain an `Inner` with these.
    macro_rules! schema {
        ({$($outer:tt)*} {$($inner:tt)*}) => {{
            #[derive(Deserialize)]
            enum Command { $($outer)* }
            #[derive(Deserialize)]
            enum Inner { $($inner)* }
            let mut schema = Schema::default();
            schema.add::<Command>("root");
            schema
        }};
    }

    #[test]
    fn only_new_names_and_gated_variants_pass() {
        let frozen =
            schema!({ A { x: u8, y: u8 }, B(Vec<Inner>) } { C, D(Option<Box<Command>>), E });
        let changes = |present: Schema| present.ungated_changes(&frozen, WIRE_VERSION).join("; ");
        for passing in [
            schema!({ Z { w: u8, y: u8 }, B(Vec<Inner>) } { C, D(Option<Box<Command>>), E }),
            schema!({ A { x: u8, y: u8 }, B(Vec<Inner>), MadeUp } { C, D(Option<Box<Command>>), E }),
        ] {
            assert_eq!(changes(passing), "");
        }
        for (failing, reason) in [
            (
                schema!({ A { x: u8, y: u8, z: u8 }, B(Vec<Inner>) } { C, D(Option<Box<Command>>), E }),
                "had 2 fields",
            ),
            (
                schema!({ A { y: u8, x: u8 }, B(Vec<Inner>) } { C, D(Option<Box<Command>>), E }),
                "in another place",
            ),
            (
                schema!({ A { x: u8, y: u16 }, B(Vec<Inner>) } { C, D(Option<Box<Command>>), E }),
                "A.y was",
            ),
            (
                schema!({ A { x: u8, y: u8 }, B(Vec<Inner>) } { E, D(Option<Box<Command>>), C }),
                "another number",
            ),
            (
                schema!({ A { x: u8, y: u8 }, B(Vec<Inner>) } { C, D(Option<Box<Command>>), E, F }),
                "F is new",
            ),
            (
                schema!({ A { x: u8, y: u8 }, B(Vec<Inner>) } { C, D(Option<Box<Command>>) }),
                "lacks variants",
            ),
        ] {
            let found = changes(failing);
            assert!(found.contains(reason), "{found:?} lacks {reason:?}");
        }
    }

    #[test]
    fn every_variant_that_a_feature_names_exists_once() {
        let definitions = Schema::of_this_build().types.values();
        let names = Vec::from_iter(
            definitions.flat_map(|it| it.variants.iter().map(|one| it.name_of(one))),
        );
        for &gated in huddle_wire::version::Feature::ALL.iter().flat_map(|it| it.variants()) {
            assert_eq!(names.iter().filter(|&it| it == gated).count(), 1, "{gated}");
        }
    }
}
