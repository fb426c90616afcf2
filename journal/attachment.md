# Attachment of late records
