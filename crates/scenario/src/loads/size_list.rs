//! One size, or several to run one after another.

use std::fmt;

use fabric_model::units::Bytes;
use schemars::JsonSchema;
use serde::de::value::SeqAccessDeserializer;
use serde::de::{self, SeqAccess, Visitor};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

const FORMS: &str = "a size in quotes such as \"2MB\", or a list of sizes";

#[derive(Debug, Clone)]
pub(super) struct SizeList(pub Vec<Bytes>);

impl Serialize for SizeList {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        match &self.0[..] {
            [size] => Serialize::serialize(size, to),
            sizes => sizes.serialize(to),
        }
    }
}

impl<'de> Deserialize<'de> for SizeList {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        from.deserialize_any(SizeListVisitor).map(Self)
    }
}

struct SizeListVisitor;

impl<'de> Visitor<'de> for SizeListVisitor {
    type Value = Vec<Bytes>;

    fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(FORMS)
    }

    fn visit_str<E: de::Error>(self, text: &str) -> Result<Self::Value, E> {
        text.parse().map(|size| vec![size]).map_err(E::custom)
    }

    fn visit_u64<E: de::Error>(self, number: u64) -> Result<Self::Value, E> {
        self.visit_str(&number.to_string())
    }

    fn visit_seq<A: SeqAccess<'de>>(self, sizes: A) -> Result<Self::Value, A::Error> {
        Vec::deserialize(SeqAccessDeserializer::new(sizes))
    }
}

impl JsonSchema for SizeList {
    fn schema_name() -> std::borrow::Cow<'static, str> {
        "SizeList".into()
    }

    fn json_schema(_: &mut schemars::SchemaGenerator) -> schemars::Schema {
        schemars::json_schema!({ "type": ["string", "array"], "description": FORMS })
    }
}
