//! Lets serde read structs from a tree, so that an error points at the value that caused it.

use std::collections::btree_map;

use serde::de::{
    DeserializeSeed, Deserializer, Error as _, IntoDeserializer, MapAccess, SeqAccess, Visitor,
};

use super::{TomlNode, UNSET, Value};
use crate::error::Error;

impl<'de> Deserializer<'de> for &'de TomlNode {
    type Error = Error;

    fn deserialize_any<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        let result = match &self.value {
            Value::Table(entries) => {
                visitor.visit_map(Entries { rest: entries.iter(), value: None })
            }
            Value::Array(items) => {
                let mut list = Items(items.iter());
                visitor.visit_seq(&mut list).and_then(|value| match list.0.len() {
                    0 => Ok(value),
                    spare => {
                        Err(Error::new("this list is too long", format!("remove {spare} from it")))
                    }
                })
            }
            Value::String(text) => visitor.visit_borrowed_str(text),
            &Value::Integer(number) => match (u64::try_from(number), i64::try_from(number)) {
                (Ok(number), _) => visitor.visit_u64(number),
                (_, Ok(number)) => visitor.visit_i64(number),
                _ => Err(Error::new("this number is too large", "use a smaller one")),
            },
            &Value::Float(number) => visitor.visit_f64(number),
            &Value::Boolean(truth) => visitor.visit_bool(truth),
        };
        result.map_err(|error| error.at(&self.location))
    }

    fn deserialize_option<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        match &self.value {
            Value::String(text) if text == UNSET => visitor.visit_none(),
            _ => visitor.visit_some(self),
        }
    }

    fn deserialize_newtype_struct<V: Visitor<'de>>(
        self,
        _: &'static str,
        visitor: V,
    ) -> Result<V::Value, Error> {
        visitor.visit_newtype_struct(self)
    }

    /// Serde would also fill a struct from a list, by position.
    fn deserialize_struct<V: Visitor<'de>>(
        self,
        _: &'static str,
        _: &'static [&'static str],
        visitor: V,
    ) -> Result<V::Value, Error> {
        self.entries()?;
        self.deserialize_any(visitor)
    }

    fn deserialize_enum<V: Visitor<'de>>(
        self,
        _: &'static str,
        choices: &'static [&'static str],
        visitor: V,
    ) -> Result<V::Value, Error> {
        let result = match &self.value {
            Value::String(text) => visitor.visit_enum(text.as_str().into_deserializer()),
            _ => Err(Error::new(
                "this must be a word",
                format!("use one of: {}", choices.join(", ")),
            )),
        };
        result.map_err(|error| error.at(&self.location))
    }

    serde::forward_to_deserialize_any! {
        bool i8 i16 i32 i64 u8 u16 u32 u64 f32 f64 char str string bytes byte_buf unit unit_struct
        seq tuple tuple_struct map identifier ignored_any
    }
}

/// A type that converts what it has read fails outside `deserialize_any`, so it needs this too.
fn read_at<'de, S: DeserializeSeed<'de>>(node: &'de TomlNode, seed: S) -> Result<S::Value, Error> {
    seed.deserialize(node).map_err(|error| error.at(&node.location))
}

struct Items<'de>(std::slice::Iter<'de, TomlNode>);

impl<'de> SeqAccess<'de> for Items<'de> {
    type Error = Error;

    fn next_element_seed<S: DeserializeSeed<'de>>(
        &mut self,
        seed: S,
    ) -> Result<Option<S::Value>, Error> {
        self.0.next().map(|node| read_at(node, seed)).transpose()
    }
}

struct Entries<'de> {
    rest: btree_map::Iter<'de, String, TomlNode>,
    /// The value of the key that was read last.
    value: Option<&'de TomlNode>,
}

impl<'de> MapAccess<'de> for Entries<'de> {
    type Error = Error;

    fn next_key_seed<K: DeserializeSeed<'de>>(
        &mut self,
        seed: K,
    ) -> Result<Option<K::Value>, Error> {
        let Some((key, node)) = self.rest.next() else { return Ok(None) };
        self.value = Some(node);
        let key = seed.deserialize(key.as_str().into_deserializer());
        key.map(Some).map_err(|error: Error| error.at(&node.location))
    }

    fn next_value_seed<V: DeserializeSeed<'de>>(&mut self, seed: V) -> Result<V::Value, Error> {
        read_at(self.value.take().ok_or_else(|| Error::custom("a value has no key"))?, seed)
    }
}
