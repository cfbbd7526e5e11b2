# G8: ignored form input, and a next marker on the last page

**Found by** an independent model-run test of the clients, and by a public report about the JavaScript SDK's paginator.

**Cause.** Only the PutObject that a form is converted to was checked for features, and it has neither the POST's headers nor `if-*`
fields. The decoder stopped after the first file. ListParts and ListMultipartUploads always sent their next markers.

**Fix.** Such headers and fields get 501. The gateway reads the form to its end before it commits, and a second file gets 400. Only a
truncated page has next markers; the other listings already did that.

**Tests.** `FormUploadTest.RefusesConditionsFeatureHeadersAndASecondFile`, `MultipartTest.LastPageOfUploadsHasNoNextMarker`, and
`ListsPartsInPages`, which had required the marker.

**Cost.** Forms with such input now fail.
