//! The encodings of a path, which need not be UTF-8.

use std::ffi::{CString, OsStr};
use std::io;
use std::os::unix::ffi::OsStrExt;
use std::path::Path;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct WirePath(pub Arc<Path>);

impl std::ops::Deref for WirePath {
    type Target = Arc<Path>;

    fn deref(&self) -> &Arc<Path> {
        &self.0
    }
}

impl WirePath {
    fn from_bytes(bytes: &[u8]) -> Self {
        Self(Path::new(OsStr::from_bytes(bytes)).into())
    }
}

impl BorshSerialize for WirePath {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        self.as_os_str().as_bytes().serialize(writer)
    }
}

impl BorshDeserialize for WirePath {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        Ok(Self::from_bytes(&Vec::deserialize_reader(reader)?))
    }
}

/// A path that is not UTF-8 is an array of bytes.
impl serde::Serialize for WirePath {
    fn serialize<S: serde::Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        match self.to_str() {
            Some(text) => serializer.serialize_str(text),
            None => serializer.serialize_bytes(self.as_os_str().as_bytes()),
        }
    }
}

impl<'a> serde::Deserialize<'a> for WirePath {
    fn deserialize<D: serde::Deserializer<'a>>(deserializer: D) -> Result<Self, D::Error> {
        Ok(Self::from_bytes(<CString as serde::Deserialize>::deserialize(deserializer)?.as_bytes()))
    }
}
