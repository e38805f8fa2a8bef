//! The part of Chakra's protobuf schema that is read. Names and tags are those of `et_def.proto`.
//!
//! Text is taken as bytes, because a name that is not UTF-8 is no reason to refuse a trace.

use bytes::Bytes;
use prost::{Message, Oneof};

pub(super) mod node_type {
    pub const INVALID: i32 = 0;
    pub const METADATA: i32 = 1;
    pub const MEM_LOAD: i32 = 2;
    pub const MEM_STORE: i32 = 3;
    pub const COMP: i32 = 4;
    pub const COMM_SEND: i32 = 5;
    pub const COMM_RECV: i32 = 6;
    pub const COMM_COLL: i32 = 7;
    pub const STORAGE: i32 = 8;
    /// A data loader, a checkpoint or a transfer of a KV cache.
    pub const DATA: i32 = 9;
}

/// The first message of a file. It is decoded only to check that it is not a node.
#[derive(Message)]
pub(super) struct GlobalMetadata {
    #[prost(bytes = "bytes", tag = "1")]
    pub version: Bytes,
}

#[derive(Message)]
pub(super) struct Node {
    #[prost(uint64, tag = "1")]
    pub id: u64,
    #[prost(bytes = "bytes", tag = "2")]
    pub name: Bytes,
    #[prost(int32, tag = "3")]
    pub node_type: i32,
    #[prost(uint64, repeated, tag = "5")]
    pub data_deps: Vec<u64>,
    #[prost(uint64, tag = "7")]
    pub duration_micros: u64,
    #[prost(message, optional, tag = "8")]
    pub inputs: Option<IoInfo>,
    /// Each is an encoded [`Attribute`]. They are decoded one at a time, since few are needed.
    #[prost(bytes = "bytes", repeated, tag = "10")]
    pub attr: Vec<Bytes>,
}

#[derive(Message)]
pub(super) struct IoInfo {
    #[prost(bytes = "bytes", tag = "1")]
    pub values: Bytes,
}

#[derive(Message)]
pub(super) struct Attribute {
    #[prost(bytes = "bytes", tag = "1")]
    pub name: Bytes,
    #[prost(oneof = "Value", tags = "3, 5, 7, 9, 11, 13, 15, 17, 19, 21, 23, 25, 27, 28, 29")]
    pub value: Option<Value>,
}

#[derive(Oneof)]
pub(super) enum Value {
    #[prost(double, tag = "3")]
    Double(f64),
    #[prost(float, tag = "5")]
    Float(f32),
    #[prost(int32, tag = "7")]
    Int32(i32),
    #[prost(int64, tag = "9")]
    Int64(i64),
    #[prost(uint32, tag = "11")]
    Uint32(u32),
    #[prost(uint64, tag = "13")]
    Uint64(u64),
    #[prost(sint32, tag = "15")]
    Sint32(i32),
    #[prost(sint64, tag = "17")]
    Sint64(i64),
    #[prost(fixed32, tag = "19")]
    Fixed32(u32),
    #[prost(fixed64, tag = "21")]
    Fixed64(u64),
    #[prost(sfixed32, tag = "23")]
    Sfixed32(i32),
    #[prost(sfixed64, tag = "25")]
    Sfixed64(i64),
    #[prost(bool, tag = "27")]
    Bool(bool),
    #[prost(message, tag = "28")]
    BoolList(BoolList),
    #[prost(bytes = "bytes", tag = "29")]
    String(Bytes),
}

#[derive(Message)]
pub(super) struct BoolList {
    #[prost(bool, repeated, tag = "1")]
    pub values: Vec<bool>,
}

impl Value {
    /// Returns the value if it is a number of any type.
    pub fn number(&self) -> Option<f64> {
        match *self {
            Self::Double(it) => Some(it),
            Self::Float(it) => Some(it.into()),
            _ => self.integer().map(|it| it as f64),
        }
    }

    /// Returns the value if it is a whole number. Writers differ in which integer type they use.
    pub fn integer(&self) -> Option<i128> {
        Some(match *self {
            Self::Int32(it) | Self::Sint32(it) | Self::Sfixed32(it) => it.into(),
            Self::Int64(it) | Self::Sint64(it) | Self::Sfixed64(it) => it.into(),
            Self::Uint32(it) | Self::Fixed32(it) => it.into(),
            Self::Uint64(it) | Self::Fixed64(it) => it.into(),
            Self::Bool(it) => it.into(),
            Self::Double(_) | Self::Float(_) | Self::BoolList(_) | Self::String(_) => return None,
        })
    }
}
