"""What an erasure takes with it, in the words that users are told."""

from kestrel.model.files import DidKind

WHAT_GOES = {
    DidKind.FILE: "Every copy of the file goes, the last one included.",
    DidKind.DATASET: "The owner's files in it go too, last copies included, unless another dataset or rule has them.",
    DidKind.CONTAINER: "Only the container goes. Its datasets and their files stay.",
}
